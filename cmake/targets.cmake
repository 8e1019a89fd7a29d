# One static library, tallymesh_FOLDER, from everything under src/FOLDER except a program's *main.cc.
function(tallymesh_library folder)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${folder}/*.cc src/${folder}/*.h)
  list(FILTER sources EXCLUDE REGEX "main\\.cc$")
  string(REPLACE / _ name tallymesh_${folder})
  add_library(${name} STATIC ${sources})
  set_target_properties(${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(${name} PUBLIC ${ARGN})
endfunction()

# Compiles .proto files, named relative to src/, into a folder's library.
function(tallymesh_protobuf folder)
  set(out ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${out})
  foreach(proto ${ARGN})
    string(REPLACE .proto .pb stem ${out}/${proto})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${out} ${proto}
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${proto})
    target_sources(tallymesh_${folder} PRIVATE ${stem}.cc)
  endforeach()
  target_include_directories(tallymesh_${folder} SYSTEM PUBLIC ${out})
endfunction()
