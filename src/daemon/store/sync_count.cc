#include "daemon/store/sync_count.h"

#include <sqlite3.h>

#include <atomic>

namespace tallymesh {
namespace {

std::atomic<uint64_t> ended_syncs = 0;

sqlite3_vfs* usual_vfs() { return sqlite3_vfs_find(nullptr); }

// Lies behind SQLite's own part of each open file.
struct CountingMethods {
  sqlite3_io_methods methods;
  int (*usual_sync)(sqlite3_file*, int);
};

CountingMethods& counting_methods_of(sqlite3_file* file) {
  return *reinterpret_cast<CountingMethods*>(reinterpret_cast<char*>(file) + usual_vfs()->szOsFile);
}

int sync_and_count(sqlite3_file* file, int flags) {
  const int result = counting_methods_of(file).usual_sync(file, flags);
  count_sync();
  return result;
}

int open_counting(sqlite3_vfs*, const char* name, sqlite3_file* file, int flags, int* given_flags) {
  const int result = usual_vfs()->xOpen(usual_vfs(), name, file, flags, given_flags);
  if (!file->pMethods) return result;
  CountingMethods& counting = counting_methods_of(file) = {*file->pMethods, file->pMethods->xSync};
  counting.methods.xSync = sync_and_count;
  file->pMethods = &counting.methods;
  return result;
}

}  // namespace

const char* sync_counting_vfs() {
  static const char* const name = [] {
    static sqlite3_vfs vfs = *usual_vfs();
    vfs.zName = "sync-counting";
    vfs.szOsFile += sizeof(CountingMethods);
    vfs.xOpen = open_counting;
    sqlite3_vfs_register(&vfs, 0);
    return vfs.zName;
  }();
  return name;
}

void count_sync() { ++ended_syncs; }
uint64_t syncs_counted() { return ended_syncs; }

}  // namespace tallymesh
