package cluster

import "strings"

// SettingRange returns the values that a setting takes, such as "1 to 100", or "" if there is no such setting.
func SettingRange(name string) string {
	f, _ := new(Settings).field(name)
	_, bounds, _ := strings.Cut(f.wants, " from ")
	return bounds
}
