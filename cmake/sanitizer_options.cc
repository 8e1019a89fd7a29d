// Linked into every program of the preset asan, where undefined behaviour is an illegal instruction. Without this it
// would end the program with no report.
extern "C" const char* __asan_default_options() { return "handle_sigill=1"; }
