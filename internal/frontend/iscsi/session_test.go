package iscsi_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/scsi"
	"causeway/internal/testbed/iscsiclient"
)

func TestRandomCommandsMatchAMirrorUnderAnyTerms(t *testing.T) {
	for _, terms := range [][]string{
		nil,
		{"HeaderDigest=CRC32C", "DataDigest=CRC32C,None", "MaxRecvDataSegmentLength=1001", "MaxBurstLength=70001"},
		{"ImmediateData=No", "MaxRecvDataSegmentLength=0x40000", "MaxBurstLength=16776192", "DataDigest=CRC32C"},
		{"FirstBurstLength=513", "MaxBurstLength=4099"},
	} {
		withRig(t, func(r *rig) {
			c, mirror, source := r.login(terms...), make([]byte, 2<<20), rand.NewChaCha8([32]byte{})
			random := rand.New(source)
			for range 200 {
				offset, length := random.Int64N(2048)*512, 512+512*random.IntN(1<<random.IntN(12))
				part := mirror[offset:][:length]
				switch random.IntN(6) {
				case 0, 1:
					_, _ = source.Read(part)
					r.must(c.Write(offset, part).Do())
				case 2:
					sector := filled(byte(random.IntN(2)), 512)
					copy(part, filled(sector[0], length))
					r.must(c.Command(iscsiclient.CDB(0x93, byte(random.IntN(2)*8), offset, length), sector, 0).Do())
				case 3:
					clear(part)
					list := slices.Concat([]byte{1: 22, 3: 16, 7: 0}, iscsiclient.CDB(0, 0, offset, length)[2:], make([]byte, 4))
					r.must(c.Command([]byte{0: 0x42, 8: 24}, list, 0).Do())
				default:
					read := c.Read(offset, length)
					r.must(read.Do())
					if !bytes.Equal(read.In, part) {
						r.Fatalf("with %q, %d bytes at %d differ", terms, length, offset)
					}
				}
			}
			r.expectOnDisk(0, mirror)
		})
	}
}

func TestResultsBecomeStatuses(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		for result, want := range map[frontend.Result]error{
			frontend.Unavailable: iscsiclient.Failure{Status: scsi.Busy},
			frontend.Denied:      iscsiclient.Check(scsi.WriteProtected),
			frontend.NoSpace:     iscsiclient.Check(scsi.NoSpace),
			frontend.IOError:     iscsiclient.Check(scsi.WriteError),
		} {
			r.disk.Intercept = func(q *frontend.Request) { q.Done(result) }
			r.expect(c.Write(0, filled(1, 512)).Do(), want)
		}
	})
}

func TestAResizeIsToldOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		r.expect(c.Read(diskSize, 512).Do(), iscsiclient.Check(scsi.OutOfRange))
		r.disk.Grown.Store(4096)
		r.expect(c.Read(diskSize, 512).Do(), iscsiclient.Check(scsi.CapacityChanged))
		r.must(c.Read(diskSize, 512).Do())
	})
}

// QEMU fails a read if the first extent starts anywhere else.
func TestProvisioningStartsAtTheSectorAskedFor(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		r.must(c.Write(0, filled(1, 8192)).Do())
		status := c.Command(iscsiclient.CDB(0x9e, 0x12, 512, 24*512), nil, 24)
		r.must(status.Do())
		if want := []byte{3: 20, 15: 1, 19: 15, 23: 0}; !bytes.Equal(status.In, want) {
			r.Fatalf("got %x, want %x", status.In, want)
		}
	})
}

func TestDamagedDataIsNotWritten(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login("DataDigest=CRC32C")
		write := c.Write(0, filled(1, 512))
		raw := pdu.Digests{Data: true}.Append(nil, &write.Header, write.Out)
		raw[100]++
		_, err := c.Conn.Write(raw)
		r.must(err)
		r.expect(write.Wait(), iscsiclient.ErrClosed)
		r.expectOnDisk(0, filled(0, 512))
	})
}

func TestAnOrderedCommandRunsAlone(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		r.hold()
		for i := range 5 {
			write := c.Write(0, filled(byte(i), 512))
			if i == 2 {
				write.Header[1]++
			}
			write.Start()
		}
		if got := []int{r.release(), r.release(), r.release()}; !slices.Equal(got, []int{2, 1, 2}) {
			r.Fatalf("they ran in groups of %v", got)
		}
		r.expectOnDisk(0, filled(4, 512))
	})
}

func TestOnlyClosingASessionWhoseWritesHaveEndedIsAGoodbye(t *testing.T) {
	withRig(t, func(r *rig) {
		r.must(r.login().Logout())
		r.must(r.login().Prepare(pdu.New(pdu.Logout, pdu.Final|1, 0), nil).Do())
		r.login().Drop()
		r.hold()
		c := r.login()
		c.Write(0, filled(1, 512)).Start()
		time.AfterFunc(time.Second, func() { r.release() })
		r.must(c.Logout())
		synctest.Wait()
		if !slices.Equal(r.cleanDisconnects, []bool{true, false, false, false}) {
			r.Fatalf("the goodbyes are %v", r.cleanDisconnects)
		}
	})
}

func TestOnlyAnAnsweredPingShowsLife(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		synctest.Wait()
		probe := func() frontend.Life { return r.clients[0].Session.Probe(r.Context(), true) }
		got := []frontend.Life{probe()}
		c.Deaf.Store(true)
		got = append(got, probe())
		time.AfterFunc(time.Hour, c.Drop)
		got = append(got, r.clients[0].Session.Prove(r.Context()))
		if !slices.Equal(got, []frontend.Life{frontend.Alive, frontend.Silent, frontend.Ended}) {
			r.Fatalf("got %v", got)
		}
	})
}
