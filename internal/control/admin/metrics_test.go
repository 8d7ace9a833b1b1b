package admin

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const alertRules = "../../../packaging/alerts.yml"

// scrape returns a service's series, each as its name and its labels' values.
func scrape(t *testing.T, s *Service) map[string]float64 {
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(s.Collector())
	series := map[string]float64{}
	for _, family := range must(registry.Gather())(t) {
		for _, m := range family.GetMetric() {
			name := family.GetName()
			for _, label := range m.GetLabel() {
				name += " " + label.GetValue()
			}
			series[name] = m.GetGauge().GetValue() + m.GetCounter().GetValue()
		}
	}
	return series
}

func TestTheLeaderAloneExportsWhatTheAlertsAndTheManualName(t *testing.T) {
	rules, manual := string(must(os.ReadFile(alertRules))(t)), string(must(os.ReadFile("../../../docs/monitoring.md"))(t))
	simulate(t, func(t *testing.T, f *fleet) {
		f.create("a")
		must(f.ExpectBackups(t.Context(), BackupExpectation{Volumes: []string{"a"}, WithinSeconds: 10}))(t)
		must(f.NoteBackup(t.Context(), BackupOutcome{Volume: must(f.Volume(t.Context(), "a"))(t).ID, Place: "/vault", Failure: "it is full"}))(t)
		must(f.SurveyBackups(t.Context(), BackupSurvey{Volume: must(f.Volume(t.Context(), "a"))(t).ID, Place: "/vault", Damaged: 2}))(t)
		f.cut("g1", "s1", "s2", "s3", "s4", "s5", "s6")
		time.Sleep(20 * time.Second)
		leader, follower := f.roles()
		if series := scrape(t, f.services[follower]); len(series) > 0 {
			t.Errorf("a follower exports %v", series)
		}
		series := scrape(t, f.services[leader])
		for name, want := range map[string]float64{
			"verdicts gateway": 1, "verdicts server": 0, "links cut": 6, "links up": 12, "units": 12, "nodes_in_state gateway fenced": 1,
			"backup_overdue a": 1, "backups_overdue": 1, "backup_failing a": 1, "backup_damaged a": 1,
		} {
			if got, ok := series["causeway_cluster_"+name]; !ok || got != want {
				t.Errorf("%s is %v, want %v", name, got, want)
			}
		}
		exported := map[string]bool{}
		for s := range series {
			name, _, _ := strings.Cut(s, " ")
			if exported[name] = true; !strings.Contains(manual, "`"+strings.TrimPrefix(name, "causeway_cluster_")+"`") {
				t.Errorf("docs/monitoring.md lacks %s", name)
			}
		}
		for _, name := range regexp.MustCompile(`causeway_cluster_\w+`).FindAllString(rules, -1) {
			if !exported[name] {
				t.Errorf("an alert uses %s, which is not exported", name)
			}
		}
	})
}

func TestPromtoolAcceptsTheAlerts(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("this test needs promtool on PATH (Debian: prometheus)")
	}
	for _, args := range [][]string{{"check", "rules", alertRules}, {"test", "rules", "testdata/alerts_test.yml"}} {
		if out, err := exec.Command("promtool", args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args[0], err, out)
		}
	}
}

func TestTheManualHasEverySettingAndOperation(t *testing.T) {
	settings, api := string(must(os.ReadFile("../../../docs/cluster-settings.md"))(t)), string(must(os.ReadFile("../../../docs/api.md"))(t))
	simulate(t, func(t *testing.T, f *fleet) {
		for _, s := range must(f.Settings(t.Context()))(t) {
			if !strings.Contains(settings, "| `"+s.Name+"` | "+s.Default+" |") {
				t.Errorf("docs/cluster-settings.md lacks %s, with its default of %s", s.Name, s.Default)
			}
		}
		for name := range f.services["m1"].handlers {
			if !strings.Contains(api, "`"+name+"`") {
				t.Errorf("docs/api.md lacks %s", name)
			}
		}
	})
}
