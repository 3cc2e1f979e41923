package login

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	fleetWorkloadCount = 5000
	// fleetConcurrency bounds the workloads that are starting at one time.
	fleetConcurrency = 256
)

var issuerCPUs = flag.String("issuer-cpus", "0,1", "the two CPUs of the issuer in BenchmarkFleetLogin")

// BenchmarkFleetLogin times 5,000 new workloads that log in at one issuer with RS256 and read a secret.
// The workloads of one host share connections and the data key.
func BenchmarkFleetLogin(b *testing.B) {
	provider := jwtlogintest.NewProvider(b)
	cluster := startCluster(b, endtoend.Options{JWTLogins: []config.JWTLogin{provider.BuildRule("ci/{sub}")}})
	company := cluster.Companies[0]
	cluster.KillIssuers(0)
	for text := range strings.SplitSeq(*issuerCPUs, ",") {
		cpu, err := strconv.Atoi(text)
		require.NoError(b, err)
		company.Issuer.CPUs = append(company.Issuer.CPUs, cpu)
	}
	cluster.StartIssuers(0)
	trust, err := client.LoadTrust(company.TrustPath)
	require.NoError(b, err)
	getIssuerSeconds := func() float64 {
		process, err := procfs.NewProc(company.Issuer.GetPID())
		require.NoError(b, err)
		status, err := process.Stat()
		require.NoError(b, err)
		return status.CPUTime()
	}
	createdCount := 0
	for _, workloadsPerHost := range []int{1, 40} {
		b.Run(fmt.Sprintf("workloads_per_host=%d", workloadsPerHost), func(b *testing.B) {
			startSeconds := getIssuerSeconds()
			for b.Loop() {
				b.StopTimer()
				tokens := make([]string, fleetWorkloadCount)
				for index := range tokens {
					createdCount++
					tokens[index] = provider.SignToken(claimMap{"sub": strconv.Itoa(createdCount)})
				}
				b.StartTimer()
				var hosts errgroup.Group
				hosts.SetLimit(fleetConcurrency / workloadsPerHost)
				for hostTokens := range slices.Chunk(tokens, workloadsPerHost) {
					hosts.Go(func() error { return runHost(b.Context(), trust, company.IssuerAddress, hostTokens) })
				}
				require.NoError(b, hosts.Wait())
			}
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N), "s/fleet")
			b.ReportMetric((getIssuerSeconds()-startSeconds)/float64(b.N), "issuer-cpu-s/fleet")
		})
	}
}

// runHost starts one workload per token on a new client.
func runHost(ctx context.Context, trust *client.Trust, issuerAddress string, tokens []string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	host, err := client.New(trust, client.Options{})
	if err != nil {
		return err
	}
	defer host.Close()
	var workloads errgroup.Group
	for _, token := range tokens {
		workloads.Go(func() error {
			session, err := host.LogIn(ctx, client.LoginConfig{IssuerAddress: issuerAddress, GetJWT: func() (string, error) { return token, nil }})
			if err != nil {
				return err
			}
			secret, err := session.Get(ctx, secretKey)
			if err == nil && string(secret.Value) != secretValue {
				err = fmt.Errorf("%s read another value", session.GetID())
			}
			return err
		})
	}
	return workloads.Wait()
}
