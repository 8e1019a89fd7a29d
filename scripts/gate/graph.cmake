# The jobs of scripts/test, as CTest reads them. The script `job` beside this file says what each does.
# Jobs run side by side, and the kernel shares the cores between them by priority. See journal/gate.md.

# job(NAME PRIORITY [STAGES labels] [NEEDS builds] [AFTER jobs] [LANE lane] [ALONE])
# Of the jobs in one lane only one runs at a time, and the one listed first starts first.
set(rank 100)
macro(job name priority)
  cmake_parse_arguments(job ALONE LANE "STAGES;NEEDS;AFTER" ${ARGN})
  math(EXPR rank "${rank} - 1")
  add_test(${name} ${CMAKE_CURRENT_LIST_DIR}/job ${name} ${priority})
  set_tests_properties(${name} PROPERTIES COST ${rank} FIXTURES_SETUP ${name} FIXTURES_REQUIRED "${job_NEEDS}"
                       LABELS "${job_STAGES}" DEPENDS "${job_AFTER}" RESOURCE_LOCK "${job_LANE}" RUN_SERIAL ${job_ALONE})
endmacro()

# One lane for the compilers bounds the memory.
job(build           idle LANE compilers)
job(asan-build      idle LANE compilers NEEDS build)
job(tsan-build      idle LANE compilers NEEDS build)
job(fuzz-build      idle LANE compilers NEEDS build)
job(tidy            idle LANE compilers NEEDS build STAGES tidy quick)
job(format          idle STAGES format quick)

# Simulations and other work on one thread, whose results do not depend on how fast they run.
job(unit            idle NEEDS build STAGES unit quick)
job(asan            idle NEEDS asan-build AFTER unit STAGES asan)
job(scenarios       idle NEEDS build STAGES scenarios)
job(model           idle NEEDS build STAGES python quick)

# Threads that wait for each other, or for the clock, must not queue behind that work. Nor may the fuzzers, which stop by the clock.
job(scenarios-large low NEEDS build STAGES scenarios)
job(unit-threads    low NEEDS build STAGES unit quick)
job(asan-threads    low NEEDS asan-build STAGES asan)
job(tsan            low NEEDS tsan-build STAGES tsan)
job(fuzz            low NEEDS fuzz-build STAGES fuzz)

# Real routers come before everything else.
job(python          normal LANE routers NEEDS build STAGES python quick)
job(asan-lab        normal LANE routers NEEDS asan-build STAGES asan)
job(tsan-lab        normal LANE routers NEEDS tsan-build STAGES tsan)
job(python-alone    normal ALONE NEEDS build AFTER python STAGES python quick)
