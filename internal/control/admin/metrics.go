package admin

import (
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"causeway/internal/cluster"
	"causeway/internal/control/manager"
)

var verdictKinds = []cluster.VerdictKind{
	cluster.VerdictLink, cluster.VerdictServer, cluster.VerdictGateway, cluster.VerdictAmbiguous, cluster.VerdictDown, cluster.VerdictSlow,
}

// Collector returns the cluster's metrics. Only the leader has any, so that
// sums over the managers count each thing once. The number of series has the
// same bound for a cluster of any size.
func (s *Service) Collector() prometheus.Collector { return collector{s} }

type collector struct{ *Service }

// Describe promises nothing, which lets the series come and go with the leadership.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	if !c.manager.Status().Leading {
		return
	}
	var rows []string
	c.manager.Inspect(func(e manager.Evidence) { rows = e.Matrix.Snapshot().Rows })
	collect(c.summarise(false), c.measureSpace(), strings.Join(rows, ""), out)
}

func collect(s Status, space Capacity, cells string, out chan<- prometheus.Metric) {
	// Labels are given as name, value, name, value.
	emit := func(name, help string, value int64, labels ...string) {
		kind, fixed := prometheus.GaugeValue, prometheus.Labels{}
		if strings.HasSuffix(name, "_total") {
			kind = prometheus.CounterValue
		}
		for pair := range slices.Chunk(labels, 2) {
			fixed[pair[0]] = pair[1]
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("causeway_cluster_"+name, help, nil, fixed), kind, float64(value))
	}
	count := func(name, help string, value int, labels ...string) { emit(name, help, int64(value), labels...) }

	emit("epoch", "The last epoch that the log committed.", int64(s.Epoch))
	emit("moved_bytes_total", "Bytes copied by finished moves.", s.BytesMoved)
	emit("resynced_bytes_total", "Bytes copied by finished resyncs.", s.BytesResynced)
	emit("used_bytes", "Bytes that the servers store, but for those that have not reported to the leader since it started.", s.Used)
	emit("capacity_bytes", "Bytes that the servers can store.", s.Capacity)
	emit("promised_bytes", "Bytes that the volumes would take if they were written in full.", space.Promised)
	count("rack_loss_fits", "1 if the copies of any one rack could be made again in the others.", one(space.RackLossFits))
	count("clients", "Clients that are connected, once for each volume and gateway.", s.Serving.Clients)
	count("clients_failing", "Clients that the cluster has given an error in the last 3 s.", s.Serving.Failing)
	count("clients_slowed", "Other clients that have waited for 1 s, or have been late in each of the last 3 s.", s.Serving.Slowed)
	count("incidents_open", "Incidents that have not ended.", s.Incidents.Open)
	count("incidents_harmful", "Incidents of the last hour that hurt clients, or left units unserved.", s.Incidents.HarmfulLastHour)
	count("volumes", "Volumes.", s.Volumes)
	count("units", "Units.", s.Units.Total)
	count("units_degraded", "Units with one current copy in reach.", s.Units.OnOneCopy())
	count("units_two_of_three", "Units with two current copies, of volumes that ask for three, but for drops of the last 2 s.", s.Units.LastingTwoOfThree())
	count("units_unavailable", "Units that are not known to be served through every gateway.", s.Units.Unavailable)
	count("units_unknown", "Those of the unavailable units of which nobody can tell whether they are served.", s.Units.Unknown)
	count("units_missing_blocks", "Units with a copy that lacks blocks, or one that is kept for them.", s.Units.Missing)
	emit("missing_bytes", "Bytes that could not be read when a copy was made.", s.MissingBytes)
	count("units_moving", "Units with a move that runs.", s.Units.Moving)
	count("units_move_paused", "Units with a paused move.", s.Units.Paused)
	count("archives", "Archives that are ready.", s.Archives.Ready)
	count("archives_degraded", "Those of them with a shard that is away, lost or damaged.", s.Archives.Degraded)
	count("archives_unreadable", "Those with too few shards in reach.", s.Archives.Unreadable)
	count("snapshots", "Snapshots that are ready.", s.Snapshots.Ready)
	count("snapshots_deleting", "Deleted snapshots whose space is not yet free.", s.Snapshots.Deleting)
	count("snapshot_schedules_behind", "Schedules that are failing, plus those that missed a snapshot in the last day.", s.Snapshots.Overdue+s.Snapshots.Missed)
	count("backups_overdue", "Volumes whose latest backup is older than is expected. `backup_overdue` names up to 50, by the label `volume`.", s.Backups.Overdue)
	count("backups_failing", "Volumes whose last backup failed, within two days. `backup_failing` names them likewise.", s.Backups.Failing)
	count("backups_damaged", "Volumes that have a damaged backup. `backup_damaged` names them likewise.", s.Backups.Damaged)
	for _, name := range s.Backups.DamagedVolumes {
		count("backup_damaged", "1 for a volume that has a damaged backup.", 1, "volume", name)
	}
	for _, name := range s.Backups.OverdueVolumes {
		count("backup_overdue", "1 for a volume whose latest backup is older than is expected.", 1, "volume", name)
	}
	for _, name := range s.Backups.FailingVolumes {
		count("backup_failing", "1 for a volume whose last backup failed.", 1, "volume", name)
	}
	count("faults_settling", "Faults that have no verdict yet.", len(s.Settling))
	count("fences_pending", "Fences that are not yet in force for every unit.", len(s.PendingFences))
	count("waits", "Groups of units that wait for a server or an operator.", len(s.Waits))
	count("rebuilding_matrix", "1 while a new leader rebuilds the matrix.", one(s.Rebuilding))
	count("maintenance", "1 while the whole cluster is in maintenance.", one(s.Maintenance))
	count("moves_paused", "1 while an operator has paused all moves.", one(s.MovesPaused))

	for _, kind := range verdictKinds {
		standing := 0
		for _, v := range s.Verdicts {
			standing += one(v.Kind == kind)
		}
		count("verdicts", "Verdicts that stand.", standing, "kind", string(kind))
	}
	for letter, state := range map[string]cluster.Cell{".": cluster.Up, "X": cluster.Cut, "~": cluster.Impaired, "?": cluster.Unknown} {
		count("links", "Direct links between a server and a gateway.", strings.Count(cells, letter), "state", state.String())
	}
	for role, counts := range map[cluster.Role]NodeCounts{cluster.Server: s.Servers, cluster.Gateway: s.Gateways} {
		count("nodes", "Servers and gateways.", counts.Total, "role", string(role))
		for _, trouble := range nodeStates {
			troubled := 0
			for _, n := range s.Attention {
				troubled += one(n.Role == role && slices.Contains(strings.Split(n.State, ","), trouble.name))
			}
			count("nodes_in_state", "Servers and gateways in each state that needs attention.", troubled, "role", string(role), "state", trouble.name)
		}
	}
}
