# The unity build. The files of a folder are joined into one unit, so that the headers they share are compiled once.
# Their private names must therefore differ. See journal/decisions/gate.md.
#
# CMake's own UNITY_BUILD names the files by absolute path, which defeats the compiler cache between checkouts, and it
# includes them, which silences the checks of clang-tidy that look only at the main file.

# A large folder is cut alphabetically before these names, so that an edit or a new file rebuilds only one part of it.
# Aim at about 1,200 lines or eight test files a unit.
set(cuts_src/cli ke pa)
set(cuts_src/cli/incident r)
set(cuts_src/core/control/audit h)
set(cuts_src/core/control/ledger ledger_s)
set(cuts_src/core/dataplane/link q)
set(cuts_testbed/attack fo ou)
set(cuts_testbed/lab lo)
set(cuts_testbed/scenario sc)
set(cuts_tests/attack l)
set(cuts_tests/core cl fi le pa st)
set(cuts_tests/hostile cl e ho le o re s st)
set(cuts_tests/sim o)

# Compiles a generated file into `target`. Unless a target without dependencies asks for the file too, CMake generates it
# only after building every library that `target` links, and the libraries are compiled one after another.
function(tallymesh_add_generated target file)
  cmake_path(RELATIVE_PATH file BASE_DIRECTORY ${PROJECT_BINARY_DIR} OUTPUT_VARIABLE path)
  string(MAKE_C_IDENTIFIER ${path} name)
  add_custom_target(generate_${target}_${name} DEPENDS ${file})
  target_sources(${target} PRIVATE ${file})
endfunction()

# Writes build/units/FOLDER/PART.cc from the files that follow, and compiles it into `target`.
function(tallymesh_unit target folder part)
  if(NOT ARGN)
    return()
  endif()
  set(unit ${PROJECT_BINARY_DIR}/units/${folder}/${part}.cc)
  file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/units/${folder})
  set(relative_paths "")
  foreach(source ${ARGN})
    cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_BINARY_DIR})
    list(APPEND relative_paths ${source})
  endforeach()
  add_custom_command(
    OUTPUT ${unit}
    COMMAND ${PROJECT_SOURCE_DIR}/cmake/join-sources ${relative_paths} > ${unit}
    DEPENDS ${ARGN} ${PROJECT_SOURCE_DIR}/cmake/join-sources
    WORKING_DIRECTORY ${PROJECT_BINARY_DIR})
  tallymesh_add_generated(${target} ${unit})
endfunction()

# Gives each file an entry of its own in compile_commands.json, for editors and for `clang-tidy -p build FILE`.
# Nothing builds this target.
function(tallymesh_list_files target)
  if(TARGET ${target}_files)
    target_sources(${target}_files PRIVATE ${ARGN})
    return()
  endif()
  add_library(${target}_files OBJECT EXCLUDE_FROM_ALL ${ARGN})
  foreach(property INCLUDE_DIRECTORIES COMPILE_DEFINITIONS COMPILE_OPTIONS)
    set_property(TARGET ${target}_files PROPERTY ${property} $<TARGET_PROPERTY:${target},${property}>)
  endforeach()
  target_include_directories(${target}_files SYSTEM PRIVATE ${PROJECT_BINARY_DIR}/generated)
endfunction()

# Compiles the files in `folder`, which is relative to the project, into `target`, except a program's main.cc.
function(tallymesh_folder_sources target folder)
  file(GLOB sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${folder}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  tallymesh_list_files(${target} ${sources})

  set(part a)
  foreach(cut ${cuts_${folder}})
    set(members "")
    foreach(source ${sources})
      if(source STRLESS "${PROJECT_SOURCE_DIR}/${folder}/${cut}")
        list(APPEND members ${source})
      endif()
    endforeach()
    tallymesh_unit(${target} ${folder} ${part} ${members})
    list(REMOVE_ITEM sources ${members})
    set(part ${cut})
  endforeach()
  tallymesh_unit(${target} ${folder} ${part} ${sources})
endfunction()
