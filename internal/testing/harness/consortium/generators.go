package consortium

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
)

const (
	// GeneratorSubcommand is the name under which the harness's executable runs fleet.Serve.
	GeneratorSubcommand = "generator"
	// maxGeneratorProcessorCount keeps the idle threads of many processes from searching all cores for work.
	maxGeneratorProcessorCount = 4
)

// generatorProcess is one process that runs fleet.Serve.
type generatorProcess struct {
	fleet.Placement
	command *exec.Cmd
	logPath string
	encoder *json.Encoder
	decoder *json.Decoder
	exited  <-chan error
}

func formatBasePath(directory string, placement fleet.Placement) string {
	return filepath.Join(directory, strings.ReplaceAll(placement.Name, "/", "."))
}

func formatSegmentPath(directory string, placement fleet.Placement) string {
	return formatBasePath(directory, placement) + ".segments"
}

func (m *machine) startGenerator(ctx context.Context, placement fleet.Placement) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, GeneratorSubcommand)
	started := &generatorProcess{Placement: placement, command: command, logPath: formatBasePath(m.Directory, placement) + ".log"}
	log, err := os.Create(started.logPath)
	if err != nil {
		return err
	}
	defer log.Close()
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	output, childOutput, err := os.Pipe() // Wait would close a StdoutPipe before the last reply has been read.
	if err != nil {
		return err
	}
	defer childOutput.Close()
	context.AfterFunc(ctx, func() { _ = output.Close() }) // It is only read.
	command.Stdout, command.Stderr = childOutput, log
	command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", min(runtime.NumCPU(), maxGeneratorProcessorCount)))
	started.encoder, started.decoder = json.NewEncoder(input), json.NewDecoder(output)
	if started.exited, err = devcluster.StartChild(command, nil, m.buildNodeEntry(placement)); err != nil {
		return err
	}
	m.generators = append(m.generators, started)
	return nil
}

// exchangeMessages sends a message to every generator at once, and returns their replies. After an error it kills
// all, since the others would wait for the failed one at a barrier.
func (m *machine) exchangeMessages(buildMessage func(fleet.Placement) any) ([]fleet.Reply, error) {
	replies := make([]fleet.Reply, len(m.generators))
	group, ctx := errgroup.WithContext(context.Background())
	context.AfterFunc(ctx, func() {
		if !errors.Is(context.Cause(ctx), context.Canceled) {
			m.killGenerators()
		}
	})
	for index, next := range m.generators {
		group.Go(func() error {
			if err := errors.Join(next.encoder.Encode(buildMessage(next.Placement)), next.decoder.Decode(&replies[index])); err != nil {
				logTail := (&devcluster.Process{LogPath: next.logPath}).ReadLogTail()
				return fmt.Errorf("%s did not reply: %w; %s ends with:\n%s", next.Name, err, next.logPath, logTail)
			}
			return nil
		})
	}
	return replies, group.Wait()
}

func (m *machine) sendCommand(command fleet.Command) ([]fleet.Reply, error) {
	return m.exchangeMessages(func(fleet.Placement) any { return command })
}

func (m *machine) killGenerators() {
	for _, next := range m.generators {
		_ = next.command.Process.Kill() // It fails only if the process has exited.
		<-next.exited                   //nolint:errcheck // A failure has shown as a missing reply.
	}
}
