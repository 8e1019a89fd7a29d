# Debian's usual defences against faults of memory, for programs that read what strangers send. journal/bugs/fixed/no-hardening.md
# has their cost. Sanitizers check more, and fortified calls would hide errors from them.
if(NOT TALLYMESH_SANITIZE)
  add_compile_options(-fPIE -fstack-protector-strong -fstack-clash-protection)
  # It needs the optimiser, and some compilers set a level of their own.
  add_compile_options("$<$<CONFIG:Release,RelWithDebInfo,MinSizeRel>:-U_FORTIFY_SOURCE;-D_FORTIFY_SOURCE=2>")
  add_link_options(-pie LINKER:-z,relro,-z,now,-z,noexecstack)
endif()
