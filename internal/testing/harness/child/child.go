// Package child runs a task in another process of the harness's executable, so that it shares no
// scheduler, heap or file descriptor limit with the generator.
package child

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"

	"github.com/spf13/cobra"
)

// Task runs until its context ends, and returns counts by name.
type Task[Config any] struct {
	// Subcommand is the name under which the executable has NewCommand's result.
	Subcommand string
	Run        func(ctx context.Context, config Config) (map[string]int, error)
}

// Stop ends a task and returns its result.
type Stop func() (map[string]int, error)

// NewCommand returns the hidden subcommand. It reads the configuration from standard input, and stops at
// the end of that input, so it does not outlive its parent.
func (t Task[Config]) NewCommand() *cobra.Command {
	return &cobra.Command{
		Use: t.Subcommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var config Config
			if err := json.NewDecoder(command.InOrStdin()).Decode(&config); err != nil {
				return fmt.Errorf("decode the configuration: %w", err)
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			go func() {
				defer cancel()
				_, _ = io.Copy(io.Discard, command.InOrStdin()) // An error also ends the input.
			}()
			counts, err := t.Run(ctx, config)
			return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(counts))
		},
	}
}

// StartProcess starts the task with the variables of environment in addition to this process's.
func (t Task[Config]) StartProcess(config Config, environment ...string) (Stop, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var output, errorOutput bytes.Buffer
	process := exec.Command(executable, t.Subcommand)
	process.Env, process.Stdout, process.Stderr = append(os.Environ(), environment...), &output, &errorOutput
	input, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := process.Start(); err != nil {
		return nil, err
	}
	sendErr := json.NewEncoder(input).Encode(config)
	return func() (counts map[string]int, err error) {
		if err := errors.Join(sendErr, input.Close(), process.Wait()); err != nil {
			return nil, fmt.Errorf("subcommand %s: %w: %s", t.Subcommand, err, bytes.TrimSpace(errorOutput.Bytes()))
		}
		err = json.Unmarshal(output.Bytes(), &counts)
		return counts, err
	}, nil
}
