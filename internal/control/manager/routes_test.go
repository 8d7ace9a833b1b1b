package manager

import (
	"reflect"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// deltaOf returns units as a large cluster has them, of 36 to a volume.
func deltaOf(units int) *cluster.Delta {
	d := &cluster.Delta{Level: cluster.NewestLevel, Full: true}
	for i := range units {
		epoch := cluster.Epoch(100_000 + i)
		d.Units = append(d.Units, cluster.Unit{
			ID: cluster.UnitOf(cluster.VolumeID(1+i/36), i%36), Epoch: epoch, Born: epoch, Size: 32 << 30,
			Primary: cluster.NodeID(1 + i%400), Secondary: cluster.NodeID(1 + (i+7)%400),
		})
	}
	return d
}

func decodeDelta(t testing.TB, encoded []byte) *cluster.Delta {
	var a wire.Watched
	if err := wire.Unmarshal(encoded, &a); err != nil {
		t.Fatal(err)
	}
	return a.Delta
}

func TestAGatewayGetsOnlyRoutes(t *testing.T) {
	const units, mostBytesEach = 1000, 25
	d := deltaOf(units)
	d.Units[0].Further, d.Units[0].Degraded, d.Units[0].Swapped = []cluster.NodeID{9}, true, 5
	encoded := encodeForGateway(d)
	if len(encoded) > units*mostBytesEach {
		t.Fatalf("a unit takes %d bytes", len(encoded)/units)
	}
	routes := decodeDelta(t, encoded).Routes
	want := cluster.Route{Unit: cluster.UnitOf(1, 0), Epoch: 100_000, Swapped: 5, Copies: []cluster.NodeID{1, 8, 9}, Current: 1}
	if !reflect.DeepEqual(routes[0], want) {
		t.Errorf("the first route is %+v, want %+v", routes[0], want)
	}
}

// Each of 120 gateways does this when a cluster of 10 PB starts.
func BenchmarkAGatewayDecodesItsFirstDelta(b *testing.B) {
	encoded := encodeForGateway(deltaOf(314_400))
	b.ReportAllocs()
	for b.Loop() {
		decodeDelta(b, encoded)
	}
	b.ReportMetric(float64(len(encoded)), "bytes")
}
