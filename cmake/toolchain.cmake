set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # GCC 12 sees faults inside std::string (bug 105329) and absl::InlinedVector that cannot happen.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
  if(TALLYMESH_SANITIZE)
    add_compile_options(-Wno-array-bounds -Wno-stringop-overflow -Wno-stringop-overread) # And with a sanitizer, inside std::vector.
  endif()
  add_compile_options(-Wno-subobject-linkage) # It takes the files of a unit (see units.cmake) for headers.
endif()

# Sanitizers find faults of memory and threads that tests alone miss; the gain was not measured. Off, because they slow the
# router. The presets asan, tsan and fuzz turn them on, for tests. See journal/fuzzing.md.
set(TALLYMESH_SANITIZE "" CACHE STRING "Sanitizers to build with, as -fsanitize takes them")
if(TALLYMESH_SANITIZE)
  add_compile_options(-fsanitize=${TALLYMESH_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${TALLYMESH_SANITIZE})
  if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
    add_compile_options(-Wno-tsan) # It cannot see the fences in Asio, which also takes locks that it can.
    add_compile_options(-U__SANITIZE_THREAD__) # Or protobuf's headers lay out maps unlike its library.
  endif()
else()
  # Otherwise Abseil scatters its tables' entries on purpose. Our own checks stay: see base/invariant.h.
  add_compile_definitions(NDEBUG)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()
