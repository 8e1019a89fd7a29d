# GCC optimises by a profile of running routers, which scripts/record-profile keeps in profile.tar.xz. A function that
# has changed since is optimised as usual, so an old profile costs only speed. See journal/decisions/compiler.md.
set(TALLYMESH_PROFILE use CACHE STRING "use, record, or none")
if(TALLYMESH_SANITIZE OR NOT "${CMAKE_SYSTEM_PROCESSOR} ${CMAKE_CXX_COMPILER_ID} ${CMAKE_CXX_COMPILER_VERSION}" MATCHES "^x86_64 GNU 12\\.2")
  set(TALLYMESH_PROFILE none) # No other compiler can read it.
endif()

if(TALLYMESH_PROFILE STREQUAL use)
  set(archive ${CMAKE_CURRENT_LIST_DIR}/profile.tar.xz)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archive})
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${PROJECT_BINARY_DIR})
  file(MD5 ${archive} sum)
  string(JOIN " " profile_flags
    -fprofile-use -fprofile-partial-training -fprofile-correction -Wno-missing-profile -Wno-coverage-mismatch
    -DTALLYMESH_PROFILE_${sum} # so that a new one rebuilds everything
    -Wno-uninitialized -Wno-array-bounds -Wno-stringop-overflow -Wno-stringop-overread -Wno-free-nonheap-object # false alarms
    -mstringop-strategy=libcall # or it clears and copies short structures with the slow `rep`
    -fno-plt -flto -ffat-lto-objects)
  # Only the routers are optimised across their libraries, as that takes a minute of CPU for each program. lld
  # cannot run that step for GCC.
  add_link_options("$<IF:$<IN_LIST:$<TARGET_PROPERTY:NAME>,tallyd;tallyd-lab>,-flto=auto;-w;-fuse-ld=bfd,-fno-lto>")
elseif(TALLYMESH_PROFILE STREQUAL record)
  set(profile_flags -fprofile-generate)
  add_link_options(-fprofile-generate)
endif()

function(tallymesh_profile target)
  if(profile_flags)
    set_property(TARGET ${target} PROPERTY CXX_COMPILER_LAUNCHER
      ${PROJECT_SOURCE_DIR}/cmake/compile-with ${PROJECT_SOURCE_DIR} ${profile_flags} ${CMAKE_CXX_COMPILER_LAUNCHER})
  endif()
endfunction()
