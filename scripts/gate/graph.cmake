# The jobs of scripts/test, as CTest reads them. The script `job` beside this file says what each does.
# Jobs run side by side, and the kernel shares the cores between them by priority. See journal/decisions/gate.md.

# job(NAME PRIORITY [STAGES labels] [NEEDS builds] [LANE lane])
# Of the jobs in one lane only one runs at a time, and the one listed first starts first.
set(rank 100)
macro(job name priority)
  cmake_parse_arguments(job "" LANE "STAGES;NEEDS" ${ARGN})
  math(EXPR rank "${rank} - 1")
  add_test(${name} ${CMAKE_CURRENT_LIST_DIR}/job ${name} ${priority})
  set_tests_properties(${name} PROPERTIES COST ${rank} FIXTURES_SETUP ${name} FIXTURES_REQUIRED "${job_NEEDS}"
                       LABELS "${job_STAGES}" RESOURCE_LOCK "${job_LANE}")
endmacro()

# All else waits for this one. It leaves half of the cores idle, which the next takes.
job(build           low)

# Processes that take turns on a core evict each other's caches, and need a quarter more CPU. So the jobs that can fill
# the machine share one lane. It leaves room for the scenarios, which end at about the time that its last job starts.
job(asan-build      idle LANE bulk)
job(tsan-build      idle LANE bulk NEEDS build)
job(fuzz-build      idle LANE bulk NEEDS build)
job(tidy            idle LANE bulk NEEDS build STAGES tidy quick)
job(unit            idle LANE bulk NEEDS build STAGES unit quick)
job(asan            idle LANE bulk NEEDS build asan-build STAGES asan)
job(scenarios       idle NEEDS build STAGES scenarios)
job(model           idle NEEDS build STAGES python quick)
job(tools           idle NEEDS build STAGES python quick)
job(format          idle STAGES format quick)

# Threads that wait for each other or for the clock must not queue behind those jobs. Nor may fuzzers, which stop by the clock.
job(scenarios-large low NEEDS build STAGES scenarios)
job(unit-threads    low LANE threads NEEDS build STAGES unit quick)
job(asan-threads    low LANE threads NEEDS build asan-build STAGES asan)
job(tsan            low LANE threads NEEDS tsan-build STAGES tsan)
job(fuzz            low LANE threads NEEDS fuzz-build STAGES fuzz)

# Real routers take a core from any other job as soon as they wake.
job(python          normal LANE routers NEEDS build STAGES python)
job(python-alone    normal LANE routers NEEDS build STAGES python)
job(finds           normal LANE routers NEEDS build STAGES finds)
job(asan-lab        normal LANE routers NEEDS build asan-build STAGES asan)
job(tsan-lab        normal LANE routers NEEDS tsan-build STAGES tsan)
