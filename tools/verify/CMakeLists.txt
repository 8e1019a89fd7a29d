# tally-verify is one executable zip file, so that it can be handed to an outsider along with the evidence.
set(python /usr/bin/python3) # Debian's, which sees python3-nacl and python3-protobuf
set(schema ${PROJECT_SOURCE_DIR}/src/core/wire/messages.proto)
set(program ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/tally-verify)
file(GLOB sources CONFIGURE_DEPENDS tally_verify/*.py)

add_custom_command(
  OUTPUT ${program}
  COMMAND ${CMAKE_COMMAND} -E rm -rf app
  COMMAND ${CMAKE_COMMAND} -E make_directory app/tally_verify ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
  COMMAND ${CMAKE_COMMAND} -E copy ${sources} app/tally_verify
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src/core/wire --python_out app/tally_verify ${schema}
  COMMAND ${python} -m zipapp app --main tally_verify.cli:main --python ${python} --output ${program}
  DEPENDS ${sources} ${schema})
add_custom_target(tally_verify ALL DEPENDS ${program})
