package secretfile

import (
	"errors"
	"slices"
	"strings"
)

// ErrInterpretedName reports a variable through which the writer of a key could run a command on the reader's host.
var ErrInterpretedName = errors.New("a shell, loader or runtime interprets it")

// interpretedNames select code or files, or are evaluated: bash runs RANDOM='a[$(command)]'. A name that
// ends in * is a prefix. No list covers every program; a name prefix does.
var interpretedNames = strings.Fields(strings.Join([]string{
	// sh, bash, ksh and zsh.
	`_ BASH BASH_* BASHOPTS BASHPID CDPATH COMP_* DIRSTACK ENV EPOCHREALTIME EPOCHSECONDS EUID EXECIGNORE FCEDIT FPATH FUNCNAME FUNCNEST
	 GLOBIGNORE GROUPS HISTCMD HISTFILE HISTFILESIZE HISTSIZE HOME IFS INPUTRC LINENO MAIL MAILCHECK MAILPATH OLDPWD OPTERR OPTIND PATH
	 PIPESTATUS POSIXLY_CORRECT PPID PROMPT PROMPT2 PROMPT3 PROMPT4 PROMPT_COMMAND PS0 PS1 PS2 PS3 PS4 PWD RANDOM SECONDS SHELL SHELLOPTS SHLVL
	 SRANDOM TEXTDOMAIN TEXTDOMAINDIR TMOUT TMPDIR UID COLUMNS LINES EGID GID JOBMAX KEYTIMEOUT LISTMAX MODULE_PATH NULLCMD READNULLCMD RPROMPT
	 RPS1 SAVEHIST ZDOTDIR cdpath fpath module_path path prompt`,
	// Loaders and libraries.
	`LD_* DYLD_* GCONV_PATH GETCONF_DIR GLIBC_TUNABLES HOSTALIASES LOCALDOMAIN LOCPATH MALLOC_TRACE NLSPATH RES_OPTIONS RESOLV_HOST_CONF
	 TERMINFO TERMINFO_DIRS TZDIR OPENSSL_CONF OPENSSL_ENGINES OPENSSL_MODULES XDG_CONFIG_DIRS XDG_CONFIG_HOME`,
	// Language runtimes.
	`NODE_OPTIONS NODE_PATH PYTHONBREAKPOINT PYTHONHOME PYTHONINSPECT PYTHONPATH PYTHONPLATLIBDIR PYTHONPYCACHEPREFIX PYTHONSTARTUP PYTHONUSERBASE
	 PYTHONWARNINGS PERL5DB PERL5LIB PERL5OPT PERLLIB RUBYLIB RUBYOPT GEM_HOME GEM_PATH BUNDLE_GEMFILE CLASSPATH JAVA_HOME JAVA_OPTS JAVA_TOOL_OPTIONS
	 JDK_JAVA_OPTIONS _JAVA_OPTIONS PHPRC PHP_INI_SCAN_DIR LUA_INIT* LUA_CPATH* LUA_PATH* DOTNET_STARTUP_HOOKS CORECLR_* ERL_AFLAGS ERL_FLAGS ERL_ZFLAGS`,
	// Commands that other programs run, and the configuration of a nested heptad.
	`BROWSER EDITOR PAGER VISUAL LESSCLOSE LESSOPEN SSH_ASKPASS SUDO_ASKPASS GIT_ASKPASS GIT_CONFIG* GIT_EDITOR GIT_EXEC_PATH GIT_EXTERNAL_DIFF
	 GIT_PAGER GIT_PROXY_COMMAND GIT_SSH GIT_SSH_COMMAND HEPTAD_CONFIG`,
}, " "))

var (
	interpretedExactNames = slices.Sorted(slices.Values(interpretedNames))
	interpretedPrefixes   = slices.DeleteFunc(slices.Clone(interpretedNames), func(name string) bool { return !strings.HasSuffix(name, "*") })
)

func isInterpretedName(variable string) bool {
	_, isListed := slices.BinarySearch(interpretedExactNames, variable)
	return isListed || slices.ContainsFunc(interpretedPrefixes, func(pattern string) bool { return strings.HasPrefix(variable, pattern[:len(pattern)-1]) })
}
