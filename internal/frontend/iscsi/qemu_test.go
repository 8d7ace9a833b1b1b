package iscsi_test

import (
	"log/slog"
	"net"
	"os/exec"
	"testing"

	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi"
	"causeway/internal/testbed/nbdtest"
)

// A block is written between two of QEMU's reads, of which the first is in the same hole. To QEMU it is all one
// whether another client wrote it, or its own write overtook its question about the hole.
func TestQEMURemembersNoHoles(t *testing.T) {
	if _, err := exec.LookPath("qemu-io"); err != nil {
		t.Skip("qemu-io is missing; on Debian, install qemu-utils and qemu-block-extra")
	}
	disk := &nbdtest.Disk{Size: diskSize}
	disk.Intercept = func(q *frontend.Request) {
		if q.Offset == 1<<20 {
			disk.Write(filled(7, 4096), 1<<20)
		}
		disk.Serve(q)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	log := slog.New(slog.DiscardHandler)
	server := &iscsi.Server{Backend: nbdtest.Backend{"a": disk}, Budget: core.NewBudget(log), Log: log}
	served := make(chan error)
	go func() { served <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})

	url := "iscsi://" + listener.Addr().String() + "/" + target + "/0"
	qemu := exec.CommandContext(t.Context(), "qemu-io", "-f", "raw", "-t", "writeback", url, "-c", "read -P 0 0 64k", "-c", "read -P 7 1M 4k")
	if out, err := qemu.CombinedOutput(); err != nil {
		t.Fatalf("qemu-io: %v\n%s", err, out)
	}
}
