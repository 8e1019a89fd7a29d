# check-passes-roots-key: `tallyd --check` passed files that only root can use

**State:** fixed.

**How it showed.** A tester copied a router's files as root. The check, as root, passed. The service could not read `router.key`, and exited with 2.

**Cause.** The check tried the files with its caller's rights.

**Fix.** For the service's configuration, root reads it all again, and tries the folders, as the user `tallymesh` (`service_user.cc`). That also finds a store or an events file that root has restored. A folder that systemd will first make or hand over passes.

**Test.** `test_root_checks_the_services_files_with_the_rights_of_its_user` in `test_service.py`. Its six cases with a slip fail with the released programs.

**Cost.** Whoever has the package's user, but runs `/etc/tallymesh/tallyd.yaml` as another, gets a failure from root's check that their start does not have.
