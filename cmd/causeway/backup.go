package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/backup"
	"causeway/internal/backup/place"
	"causeway/internal/backup/volumes"
	"causeway/internal/base/wait"
	"causeway/internal/base/words"
)

const placeHelp = "PLACE is a directory or s3://BUCKET/PREFIX. For S3, set AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and\n" +
	"AWS_SECRET_ACCESS_KEY, and if need be AWS_REGION, AWS_SESSION_TOKEN and AWS_CA_BUNDLE."

func init() {
	register(func(a *app) *cobra.Command {
		cmd := commandGroup("backup", "Copy volumes' data to a directory or an S3 bucket, and back",
			a.backupCreate(), a.backupRestore(), a.backupList(), a.backupVerify(), a.backupPrune(), a.backupDelete(),
			a.backupRecall(), a.backupExpect(), a.backupStatus())
		cmd.Long = cmd.Short + ".\nThe managers' own records have another command: `causeway managers backup`."
		return cmd
	})
}

// backupRun is what each backup command works with.
type backupRun struct {
	place   place.Place
	address string
	// keys are those of --identity.
	keys backup.Identities
	// volume and which are the parts of the argument VOLUME@WHICH. Either may be empty.
	volume, which string
	watcher       backup.Watcher
	// quiet ends the lines of progress.
	quiet func()
	// clusterIsSilent is set once news for the cluster has met no answer.
	clusterIsSilent bool
}

func (r *backupRun) archive() (*backup.Archive, error) { return r.archiveOf(r.volume) }

func (r *backupRun) archiveOf(volume string) (*backup.Archive, error) {
	archive, err := backup.Open(r.place, volume, &r.watcher)
	if err == nil {
		archive.Keys = r.keys
	}
	return archive, err
}

// backupCommand returns a command whose flag names a place.
func (a *app) backupCommand(use, short, flag string, args cobra.PositionalArgs, f func(context.Context, *backupRun) error) *cobra.Command {
	var address, sse, kmsKey string
	cmd := &cobra.Command{Use: use, Short: short, Long: short + ".\n\n" + placeHelp, Args: args}
	cmd.Flags().StringVar(&address, flag, "", "the `place` of the backups: a directory, or s3://BUCKET/PREFIX")
	cmd.Flags().StringVar(&sse, "sse", "", "ask the S3 server to encrypt what is stored, by this `method`: AES256 or aws:kms")
	cmd.Flags().StringVar(&kmsKey, "sse-kms-key-id", "", "the `key` for --sse aws:kms (default: the server's)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if address == "" {
			return fmt.Errorf("say where the backups are kept: add --%s DIRECTORY, or --%[1]s s3://BUCKET/PREFIX", flag)
		}
		p, err := place.Open(address, place.Server{
			Endpoint:  cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")),
			Region:    cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
			AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
			SessionToken: os.Getenv("AWS_SESSION_TOKEN"), CABundle: os.Getenv("AWS_CA_BUNDLE"), Encryption: sse, KMSKey: kmsKey,
		})
		if err != nil {
			return err
		}
		r := &backupRun{place: p, address: address, quiet: func() {}}
		if r.keys, err = readIdentities(cmd); err != nil {
			return err
		}
		if len(args) > 0 {
			var named bool
			r.volume, r.which, named = strings.Cut(args[0], "@")
			if r.volume == "" || named && r.which == "" { // usually a script's unset variable
				return usageError(cmd, fmt.Errorf("%q lacks a name", args[0]))
			}
		}
		var mu sync.Mutex
		r.watcher.Note = func(sentence string) {
			mu.Lock()
			defer mu.Unlock()
			a.notef("%s\n", sentence)
		}
		defer func() { r.quiet() }()
		return f(cmd.Context(), r)
	}
	return cmd
}

// showProgress prints a line now and then, until r.quiet is called. The lines get rarer, so that a day's log stays short.
func (r *backupRun) showProgress(ctx context.Context, verb string) {
	ctx, cancel := context.WithCancel(ctx)
	var printer sync.WaitGroup
	r.quiet = func() {
		cancel()
		printer.Wait()
	}
	printer.Go(func() {
		for began := time.Now(); wait.Sleep(ctx, min(time.Second+time.Since(began)/10, 30*time.Second)); {
			done, total := r.watcher.Done.Load(), r.watcher.Total.Load()
			rate := float64(done) / time.Since(began).Seconds()
			line := fmt.Sprintf("%s  %s %s", time.Now().Format(time.TimeOnly), verb, formatSize(done))
			if total > 0 {
				line += " of " + formatSize(total)
			}
			line += fmt.Sprintf(", at %s/s", formatSize(int64(rate)))
			if done > 0 && total > done {
				line += fmt.Sprintf("; about %v left", wholeSeconds(float64(total-done)/rate))
			}
			r.watcher.Note(line)
		}
	})
}

func (a *app) backupCluster(ctx context.Context) (*volumes.Cluster, error) {
	managers, err := a.client()
	if err != nil {
		return nil, err
	}
	return volumes.Open(ctx, a.dir, managers, readBuild().Version, slog.New(slog.DiscardHandler))
}

func (a *app) backupRestore() *cobra.Command {
	var target volumes.Target
	var recall bool
	var how recallFlags
	var cmd *cobra.Command
	cmd = a.backupCommand("restore VOLUME[@SNAPSHOT|@ID] --from PLACE [--as NEW]", "Make a new volume from the latest backup, or from the one named",
		"from", cobra.ExactArgs(1), func(ctx context.Context, r *backupRun) error {
			if !cmd.Flags().Changed("as") {
				target.Name = r.volume
			}
			listsGiven := target.Readers != nil || target.Writers != nil
			if listsGiven && (target.Open || len(target.Readers)+len(target.Writers) == 0) {
				return errors.New("say who may use the volume in one way: name some --writers or --readers, or give --open, or neither")
			}
			archive, err := r.archive()
			if err != nil {
				return err
			}
			c, err := a.backupCluster(ctx)
			if err != nil {
				return err
			}
			b, err := how.choose(ctx, archive, r.which, c.Name, recall)
			if err == nil && recall {
				err = cmp.Or(r.keys.CheckOpen(b), c.CheckTarget(ctx, b, target)) // before hours of waiting
			}
			if err == nil && recall {
				err = archive.Recall(ctx, how.options, b)
			}
			if err != nil {
				return err
			}
			r.showProgress(ctx, "restored")
			v, err := c.Restore(ctx, archive, b, target)
			r.quiet()
			if err != nil {
				return err
			}
			restored := struct {
				volumes.Restored
				Backup backup.Backup `json:"backup"`
			}{v, b}
			return a.emit(restored, func() {
				a.printf("Restored %s (snapshot %s, taken %s) as %s: %s.\nAccess: %s.\n",
					b.Ref(), b.Snapshot.Name, backupTime(b), v.Name, describeLayout(v.Volume), describeAccess(v.Volume))
				a.printLimits(v.Volume)
				a.printBarred(v.Volume)
				a.printHoles(v.Holes)
			})
		})
	cmd.Flags().StringVar(&target.Name, "as", "", "the new volume's `name` (default: the old one's)")
	cmd.Flags().BoolVar(&recall, "recall", false, "first recall whatever is in an archive class, and wait for that")
	cmd.Flags().BoolVar(&target.SkipDamaged, "skip-damaged", false, "leave zeros wherever the backup is damaged, and list those ranges")
	how.add(cmd)
	identityFlag(cmd, "a `file` with a secret key of the encrypted backup")
	accessFlags(cmd, &target.Readers, &target.Writers)
	cmd.Flags().BoolVar(&target.Open, "open", false, "let every admitted client write; without this or a list, access is as in the backup")
	return cmd
}

func (a *app) printHoles(holes []backup.Hole) {
	if len(holes) == 0 {
		return
	}
	lost := backup.Incomplete{Holes: holes}
	a.printf("It is not whole: %s in %s is lost, and reads as zeros. Check its file system before you use it.\n",
		formatSize(lost.Bytes()), words.Count(len(holes), "range"))
	a.table("OFFSET\tLENGTH\tCAUSE", func(row func(...any)) {
		for _, h := range holes {
			row(h.Offset, h.Length, printable(h.Fault))
		}
	})
}

func backupTime(b backup.Backup) string {
	if b.Snapshot.Taken.IsZero() {
		return "-"
	}
	return localTime(b.Snapshot.Taken)
}
