# One static library, tallymesh_NAME, from the files in a folder whose last part is NAME, except a program's main.cc.
# Its headers are included by a path that begins with the folder's name, or for a part of `tally` with cli/.
function(tallymesh_library folder)
  cmake_path(GET folder FILENAME name)
  string(REGEX MATCH "^(src/core|src|testbed)" root ${folder})
  add_library(tallymesh_${name} STATIC)
  tallymesh_folder_sources(tallymesh_${name} ${folder})
  tallymesh_profile(tallymesh_${name})
  target_compile_options(tallymesh_${name} PRIVATE ${sanitized_library_options})
  target_include_directories(tallymesh_${name} PUBLIC ${PROJECT_SOURCE_DIR}/${root})
  target_link_libraries(tallymesh_${name} PUBLIC ${ARGN})
endfunction()

# Compiles the folders that follow, which lie in `parent`, into the library tallymesh_NAME too.
function(tallymesh_add_folders name parent)
  foreach(folder ${ARGN})
    tallymesh_folder_sources(tallymesh_${name} ${parent}/${folder})
  endforeach()
endfunction()

# Compiles .proto files, named relative to `root`, into a library.
function(tallymesh_protobuf name root)
  set(out ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${out})
  foreach(proto ${ARGN})
    string(REPLACE .proto .pb stem ${out}/${proto})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/${root} -I ${PROJECT_SOURCE_DIR}/src/core --cpp_out ${out} ${proto}
      DEPENDS ${PROJECT_SOURCE_DIR}/${root}/${proto})
    tallymesh_add_generated(tallymesh_${name} ${stem}.cc)
  endforeach()
  target_include_directories(tallymesh_${name} SYSTEM PUBLIC ${out})
endfunction()
