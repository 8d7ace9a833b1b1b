package replica_test

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestCopiesThatHaveNotHeardOfARollbackServeNobodyWhoHas(t *testing.T) {
	s := &script{t: t}
	s.run("create 2", "write A 0 1")
	later := s.log.record.Epoch + 1
	io, code := wire.IO{Op: wire.Read, Length: cluster.BlockSize, Epoch: later, Swapped: later}, wire.OK
	s.world.request(1, io, nil, func(q *request) { code = q.Code })
	s.settle()
	if code != wire.Busy {
		t.Errorf("the primary said %v", code)
	}
}
