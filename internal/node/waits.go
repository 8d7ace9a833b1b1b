package node

import (
	"os"
	"regexp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/procfs"
)

// runtimeCollector adds how long goroutines wait to run, and the garbage collector's pauses and work.
func runtimeCollector() prometheus.Collector {
	wanted := regexp.MustCompile(`^/sched/(latencies|pauses/total/(gc|other)):seconds$|^/cpu/classes/gc/total:`)
	return collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(collectors.GoRuntimeMetricsRule{Matcher: wanted}))
}

// processorWaitCollector exports the same wait one level down, in Linux's run queues.
func processorWaitCollector() prometheus.Collector {
	opts := prometheus.CounterOpts{
		Name: "causeway_node_cpu_wait_seconds_total", Help: "How long the node's threads have been ready, but without a processor.",
	}
	return prometheus.NewCounterFunc(opts, func() float64 {
		var waited time.Duration
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			stat, _ := thread.Schedstat() // one that has just ended counts as none
			waited += time.Duration(stat.WaitingNanoseconds)
		}
		return waited.Seconds()
	})
}
