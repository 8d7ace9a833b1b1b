package main

import (
	"github.com/spf13/cobra"

	"causeway/cmd/internal/attachcmd"
)

func init() {
	register(func(a *app) *cobra.Command {
		cmd := attachcmd.New(readBuild().Version, &a.dir, &a.json)
		cmd.GroupID = groupNode
		return cmd
	})
}
