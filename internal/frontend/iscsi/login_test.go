package iscsi_test

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/chap"
	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/testbed/iscsiclient"
)

func TestBadLoginsAreRefusedWithTheirReasons(t *testing.T) {
	name := "InitiatorName=" + initiator
	for keys, want := range map[string]iscsiclient.Refused{
		name:                                    0x0207,
		"TargetName=" + target:                  0x0207,
		name + " TargetName=a":                  0x0203,
		name + " TargetName=" + target + "b":    0x0203,
		name + " TargetName=" + target + "/tag": 0x0203,
		name + " TargetName=a SessionType=Odd":  0x0209,
		name + " " + name:                       0x0200,
		name + " junk":                          0x0200,
		name + strings.Repeat("x", 300) + " SessionType=Discovery": 0x0200,
	} {
		withRig(t, func(r *rig) { r.expect(iscsiclient.New(r.dial()).Finish(strings.Fields(keys)...), want) })
	}
}

func TestAnOversizedPDUIsRefusedBeforeItsData(t *testing.T) {
	withRig(t, func(r *rig) {
		conn, began := r.dial(), time.Now()
		_, err := conn.Write(pdu.Digests{}.AppendHeader(nil, new(pdu.New(pdu.Login, 0, 0)), 1<<24-1))
		r.must(err)
		if response, _ := io.ReadAll(conn); len(response) != pdu.HeaderSize || response[36] != 2 {
			r.Errorf("a login got %x", response)
		}
		c := r.login()
		_, err = c.Conn.Write(pdu.Digests{}.AppendHeader(nil, &c.Write(0, filled(1, 1<<20)).Header, 1<<20))
		r.must(err)
		<-c.Closed()
		if time.Since(began) > 0 {
			r.Error("it waited for the data")
		}
	})
}

// challenge takes a login as far as the target's challenge. It returns a way to answer, and that challenge.
func (r *rig) challenge(algorithm string) (c *iscsiclient.Client, answer func(user, secret string, more ...string) (pdu.Keys, error), challenge string) {
	c = iscsiclient.New(r.dial())
	_, err := c.Step(0, 1, "InitiatorName="+initiator, "TargetName="+target, "AuthMethod=None,CHAP")
	r.must(err)
	asked, err := c.Step(0, 1, "CHAP_A=99,"+algorithm)
	r.must(err)
	id, _ := strconv.Atoi(asked["CHAP_I"])
	return c, func(user, secret string, more ...string) (pdu.Keys, error) {
		response := chap.Response(algorithm, byte(id), secret, pdu.ParseBinary(asked["CHAP_C"]))
		return c.Step(0, 1, append(more, "CHAP_N="+user, "CHAP_R="+pdu.FormatBinary(response))...)
	}, asked["CHAP_C"]
}

func TestMutualCHAPNamesTheClient(t *testing.T) {
	revoked := cluster.RevokedName{Name: "edit1", Epoch: 7, Cluster: 9, Earlier: "1:7"}
	for algorithm := range chap.Algorithms {
		withRig(t, func(r *rig) {
			r.server.CHAP = chap.NewKey()
			user := chap.User("edit1", revoked)
			secret, targets := r.server.CHAP.Secrets(user)
			c, answer, _ := r.challenge(algorithm)
			got, err := answer(user, secret, "CHAP_I=3", "CHAP_C=0bAQID")
			r.must(err)
			if !bytes.Equal(pdu.ParseBinary(got["CHAP_R"]), chap.Response(algorithm, 3, targets, []byte{1, 2, 3})) {
				r.Errorf("the target answered %v", got)
			}
			r.must(c.Finish())
			if got := r.clients[0].Credential; got.Name != "edit1" || revoked.Covers(got) {
				r.Errorf("the client is %+v", got)
			}
		})
	}
}

func TestNoLoginGetsAroundCHAP(t *testing.T) {
	const failed = iscsiclient.Refused(0x0201)
	withRig(t, func(r *rig) {
		r.server.CHAP = chap.NewKey()
		secret, targets := r.server.CHAP.Secrets("edit1")
		for _, kind := range []string{"TargetName=" + target, "SessionType=Discovery"} {
			r.expect(iscsiclient.New(r.dial()).Finish("InitiatorName="+initiator, kind), failed)
			for _, method := range []string{"AuthMethod=None", "X=1"} {
				_, err := iscsiclient.New(r.dial()).Step(0, 3, "InitiatorName="+initiator, kind, method)
				r.expect(err, failed)
			}
		}
		for _, wrong := range [][2]string{{"edit1", targets}, {"edit2", secret}, {"edit1+7", secret}, {"", ""}} {
			_, answer, _ := r.challenge("5")
			_, err := answer(wrong[0], wrong[1])
			r.expect(err, failed)
		}
		_, answer, challenge := r.challenge("5")
		_, err := answer("edit1", secret, "CHAP_I=1", "CHAP_C="+challenge)
		r.expect(err, failed)
		c, _, _ := r.challenge("5")
		r.expect(c.Finish(), iscsiclient.Refused(0x0200))
		if len(r.clients) > 0 {
			r.Error("an export was opened")
		}
	})
}

func TestDiscoveryListsThousandsOfVolumes(t *testing.T) {
	withRig(t, func(r *rig) {
		for i := range 2999 {
			r.Backend[fmt.Sprint("Reel_", i)] = r.disk
		}
		c := iscsiclient.New(r.dial())
		r.must(c.Finish("InitiatorName="+initiator, "SessionType=Discovery"))
		var text []byte
		for tag, ask, more := uint32(pdu.NoTag), []byte("SendTargets=All\x00"), true; more; ask = nil {
			h := pdu.New(pdu.Text, pdu.Final, 0)
			h.Set(pdu.TransferTag, tag)
			part := c.Prepare(h, ask)
			r.must(part.Do())
			text, tag, more = append(text, part.In...), part.Response.Get(pdu.TransferTag), !part.Response.Has(pdu.Final)
		}
		if got := bytes.Count(text, []byte("TargetName=")); got != 6000 || !bytes.Contains(text, []byte(":reel-77:11\x00")) {
			r.Errorf("got %d targets", got)
		}
		r.must(c.Logout())
	})
}
