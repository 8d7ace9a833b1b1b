// Package s3server runs SeaweedFS on loopback, as a real S3 server for one test.
package s3server

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"causeway/internal/backup/place"
	"causeway/internal/base/wait"
)

// Bucket is the one that a server starts with.
const Bucket = "vault"

const identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}],
	"actions": ["Admin", "Read", "Write", "List"]}]}`

// Start returns once the server stores objects, or skips the test if the program is missing.
func Start(t *testing.T) place.Server {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("weed is missing; install conda-forge's seaweedfs, as .ci/run does")
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// An address of its own, and ports that Linux never picks, so that nothing takes one while it starts.
	ip, port := fmt.Sprintf("127.83.%d.%d", rand.N(256), 1+rand.N(254)), 20000+8*rand.N(1500)
	address, dir := fmt.Sprintf("%s:%d", ip, port), t.TempDir()
	s := place.Server{Endpoint: "http://" + address, Region: "us-east-1", AccessKey: "tester", SecretKey: "not-a-secret"}
	must(os.WriteFile(filepath.Join(dir, "s3.json"), fmt.Appendf(nil, identities, s.AccessKey, s.SecretKey), 0o600))
	log, err := os.Create(filepath.Join(dir, "log"))
	must(err)

	cmd := exec.Command("weed", "-logtostderr", "server", "-dir="+dir, "-ip="+ip, "-ip.bind="+ip,
		"-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=100", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock")
	for i, part := range []string{"s3", "filer", "volume", "master"} {
		cmd.Args = append(cmd.Args, fmt.Sprintf("-%s.port=%d", part, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, port+2*i+1))
		t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, port+2*i+1)) }) // no flag moves it
	}
	cmd.Dir, cmd.Env, cmd.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started, exited := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread() // the signal comes when the starting thread ends, so no other goroutine may end it
		started <- cmd.Start()
		_ = cmd.Wait()
		close(exited)
	}()
	must(<-started)
	must(log.Close())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		<-exited
	})

	client, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(s.AccessKey, s.SecretKey, ""), Region: s.Region, MaxRetries: 1})
	must(err)
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		_ = client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}) // an earlier attempt may have
		_, err := client.PutObject(t.Context(), Bucket, "ready", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		if err == nil {
			return s
		}
		if wait.Happened(exited) || time.Since(began) > 3*time.Minute {
			said, _ := os.ReadFile(log.Name())
			t.Fatalf("the S3 server does not serve: %v\n%s", err, said)
		}
	}
}
