package main

import (
	"fmt"
	"go/types"

	"causeway/internal/cluster"
)

// settingsTable describes the TOML file that decodes into that type of package config.
func settingsTable(code *source, typeName string) (string, error) {
	t := newTable("setting", "meaning")
	err := addSettings(t, code, "", code.config.Scope().Lookup(typeName).Type().Underlying().(*types.Struct))
	return t.String(), err
}

func addSettings(t *table, code *source, section string, st *types.Struct) error {
	for _, f := range code.fields(st, "toml") {
		inner, isSection := f.typ.Underlying().(*types.Struct)
		switch {
		case isSection:
			if err := addSettings(t, code, section+f.key+".", inner); err != nil {
				return err
			}
		case f.comment == "":
			return fmt.Errorf("the setting %s has no text for the manual: give its field, %s, a comment", section+f.key, f.goName)
		default:
			t.row(literal(section+f.key), sentence(f.comment, f.goName))
		}
	}
	return nil
}

func clusterSettingsTable() string {
	t := newTable("name", "default", "range", "meaning")
	for _, s := range cluster.DefaultSettings().List() {
		t.row(literal(s.Name), s.Value, cluster.SettingRange(s.Name), capital(s.Help)+".")
	}
	return t.String()
}
