@echo off
rem Usage, as an administrator: install-service VOLUME PORT
rem Starts the service causeway-VOLUME, now and at every boot. It serves the volume on 127.0.0.1:PORT.
rem This folder must hold causeway.exe, cluster.toml and credentials\client.pem, and only administrators may write to it.
if "%~2"=="" (
	echo Usage: install-service VOLUME PORT
	exit /b 2
)

rem Only the system and its administrators may read the credential.
icacls "%~dp0credentials" /inheritance:r /grant:r "*S-1-5-18:(OI)(CI)F" "*S-1-5-32-544:(OI)(CI)F"
if errorlevel 1 exit /b 1

rem This lets Event Viewer show the service's warnings as they are.
reg add HKLM\SYSTEM\CurrentControlSet\Services\EventLog\Application\Causeway /f /v EventMessageFile /t REG_EXPAND_SZ /d "%SystemRoot%\System32\EventCreate.exe"
if errorlevel 1 exit /b 1

sc create "causeway-%~1" start= auto binPath= "\"%~dp0causeway.exe\" service attach %~1 --dir \"%~dp0.\" --iscsi 127.0.0.1:%~2 --deadline 1h --wait"
if errorlevel 1 exit /b 1
sc failure "causeway-%~1" reset= 60 actions= restart/2000
sc failureflag "causeway-%~1" 1
net start "causeway-%~1"
