#!/bin/sh
# Lays a throwaway copy of this machine's root at $1/root, as host $2, with the folder $3 as root's home.
# Run it in namespaces of its own.
set -eu
mount -t tmpfs tmpfs "$1"
cd "$1" && mkdir upper work root
mount -t overlay overlay -o "lowerdir=/,upperdir=upper,workdir=work" root
mount -t proc proc root/proc
mount --rbind /dev root/dev
mount -t tmpfs -o mode=755 tmpfs root/run
mount --bind "$3" root/root
# As udev leaves it on a real host.
mount -t tmpfs -o mode=755 tmpfs root/dev/net
mknod -m 666 root/dev/net/tun c 10 200
hostname "$2"
