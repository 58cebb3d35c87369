"""Invented readings in layouts modeled on the exports of utilities, historians and loggers.

Each layout gives the true loads, or is refused until it has flags that the refusals name.
"""

# ruff: noqa: E501

import shlex
from datetime import UTC, datetime, timedelta
from typing import NamedTuple
from zoneinfo import ZoneInfo

import pytest

from meshfl.errors import InputError
from tests.readings.exports import import_csv

ZONE = ZoneInfo("Europe/Berlin")
START = datetime(2024, 7, 15, tzinfo=ZONE)
INTERVAL = timedelta(minutes=15)
LOADS = [4.0 + index * 7 % 20 for index in range(96)]
MISSING_INDEX = 40


class Export(NamedTuple):
    head: str
    # The lines of one interval, with the fields of `format_rows`.
    rows: str
    # One flag per entry, with its value.
    flags: tuple[str, ...] = ()
    # Net load in units of LOADS. The export is a quarter of the import.
    factor: float = 1
    has_missing_row: bool = False


def format_rows(template, index):
    start, load, is_missing = START + index * INTERVAL, LOADS[index], index == MISSING_INDEX
    numbers = {"kw": load, "kwh": load / 4, "w": load * 1000, "wh": load * 250, "mw": load / 1000}
    numbers |= {"out_kw": load / 4, "out_kwh": load / 16, "secondary": load / 40}
    numbers |= {"total": 5000 + sum(LOADS[:index]) / 4, "marked_kwh": 0 if is_missing else load / 4}
    return template.format(
        start=start,
        end=start + INTERVAL,
        utc=start.astimezone(UTC),
        standard=start.astimezone(ZoneInfo("Etc/GMT-1")),
        iso=start.isoformat(),
        iso_end=(start + INTERVAL).isoformat(),
        unix=int(start.timestamp()),
        number=index + 1,
        mark="F" if is_missing else "W",
        code=0 if is_missing else 192,
        **numbers,
        **{f"{name}_comma": f"{value:.4f}".replace(".", ",") for name, value in numbers.items()},
    )


EXPORTS = {
    "green_button_usage": Export(
        'Name,EXAMPLE\nAddress,"12 W MAIN ST"\nAccount Number,0000000001\nService,Service 1\n\n'
        "TYPE,DATE,START TIME,END TIME,USAGE,UNITS,COST,NOTES",
        "Electric usage,{start:%Y-%m-%d,%H:%M},{end:%H:%M},{kwh},kWh,$0.12,",
    ),
    "green_button_solar": Export(
        "TYPE,DATE,START TIME,END TIME,IMPORT (kWh),EXPORT (kWh),NOTES",
        "Electric usage,{start:%Y-%m-%d,%H:%M},{end:%H:%M},{kwh},{out_kwh},",
        factor=0.75,
    ),
    "green_button_periods": Export(
        "Usage Information\nEnergy consumption time period,Usage(Real energy in kilowatt-hours),Events occurred",
        "{start:%Y-%m-%d %H:%M} to {end:%Y-%m-%d %H:%M},{kwh},",
    ),
    "delivered_and_received": Export(
        "Date,Start Time,Delivered (kWh),Received (kWh)",
        "{start:%m/%d/%Y,%I:%M %p},{kwh},{out_kwh}",
        ("--value-column 'Delivered (kWh)'", "--subtract-column 'Received (kWh)'"),
        0.75,
    ),
    "texas": Export(
        "ESIID,USAGE_DATE,USAGE_START_TIME,USAGE_END_TIME,USAGE_KWH,ESTIMATED_ACTUAL,CONSUMPTION_SURPLUSGENERATION",
        "1044372000,{start:%m/%d/%Y,%H:%M},{end:%H:%M},{kwh},A,Consumption\n"
        "1044372000,{start:%m/%d/%Y,%H:%M},{end:%H:%M},{out_kwh},A,Surplus Generation",
        (
            "--channel-column CONSUMPTION_SURPLUSGENERATION",
            "--subtract-channel 'Surplus Generation'",
        ),
        0.75,
    ),
    "mv90": Export(
        "Meter multiplier: 40\nRecorder ID,Date,Interval Ending,KW",
        "R1,{end:%m/%d/%Y,%H:%M},{secondary}",
        ("--scale 40",),
    ),
    "enedis_load_curve": Export(
        "Identifiant PRM;Type de donnees;Date de debut;Date de fin;Grandeur physique;Grandeur metier;Unite\n"
        "10000000000001;Courbe de charge;15/07/2024;16/07/2024;Energie active;Consommation;W\nHorodate;Valeur",
        "{iso};{w:.0f}",
        ("--unit W",),
    ),
    "enedis_production": Export(
        "Identifiant PRM;Date de debut;Grandeur metier;Unite;Pas\n10000000000001;15/07/2024;Production;W;15\nHorodate;Valeur",
        "{iso};{w:.0f}",
        ("--unit W", "--direction export"),
        -1,
    ),
    "enedis_workbook": Export(
        "Début;Fin;Valeur (en kW)", "{start:%d/%m/%Y %H:%M:%S};{end:%d/%m/%Y %H:%M:%S};{kw_comma}"
    ),
    "esb": Export(
        "MPRN,Meter Serial Number,Read Value,Read Type,Read Date and End Time",
        "10000000077,30000055,{kw},Active Import Interval (kW),{end:%d-%m-%Y %H:%M}\n"
        "10000000077,30000055,{out_kw},Active Export Interval (kW),{end:%d-%m-%Y %H:%M}",
        factor=0.75,
    ),
    "fluvius_dutch": Export(
        "Van (datum);Van (tijdstip);Tot (datum);Tot (tijdstip);EAN-code;Meter;Metertype;Register;Volume;Eenheid;Validatiestatus",
        '{start:%d-%m-%Y;%H:%M:%S};{end:%d-%m-%Y;%H:%M:%S};="540000000000000017";1SAG17;Digitale meter;Afname Dag;{kwh_comma};kWh;Uitgelezen\n'
        '{start:%d-%m-%Y;%H:%M:%S};{end:%d-%m-%Y;%H:%M:%S};="540000000000000017";1SAG17;Digitale meter;Injectie Dag;{out_kwh_comma};kWh;Uitgelezen',
        factor=0.75,
    ),
    "dutch_p1_registers": Export(
        "time,Import T1 kWh,Export T1 kWh",
        "{start:%Y-%m-%d %H:%M},{total},812.5",
        ("--register-totals",),
    ),
    "dutch_levering": Export(
        "Datum;Tijd;Levering (kWh);Teruglevering (kWh)",
        "{start:%d-%m-%Y;%H:%M};{kwh_comma};{out_kwh_comma}",
        ("--value-column 'Levering (kWh)'", "--subtract-column 'Teruglevering (kWh)'"),
        0.75,
    ),
    "lastgang": Export(
        "Kunde;Beispiel GmbH\nZählpunkt;DE0001234567890000000000000012345\n\nDatum;von;bis;Wirkleistung [kW];Blindleistung [kvar]",
        "{start:%d.%m.%Y;%H:%M};{end:%H:%M};{kw_comma};1,5",
    ),
    "lastgang_with_status": Export(
        "Datum;Uhrzeit bis;Wert;Einheit;Status",
        "{end:%d.%m.%Y;%H:%M};{marked_kwh_comma};kWh;{mark}",
        ("--missing-mark Status=F",),
        has_missing_row=True,
    ),
    "lastgang_of_feed_in": Export(
        "Messlokation;DE0001\nOBIS;1-1:2.29.0\n\nZeitstempel;Wert (kWh)",
        "{start:%d.%m.%Y %H:%M};{kwh_comma}",
        ("--direction export",),
        -1,
    ),
    "lastgang_with_transformer": Export(
        "Wandlerfaktor;40\nZeitzone;MEZ\nZeitstempel;Leistung in kW",
        "{standard:%d.%m.%Y %H:%M};{secondary_comma}",
        ("--scale 40", "--clock-zone Etc/GMT-1"),
    ),
    "obis_channels": Export(
        "Zählpunkt;OBIS-Code;Beginn;Wert;Einheit",
        "CH101;1-1:1.29.0*255;{iso};{kwh};KWH\nCH101;1-1:2.29.0*255;{iso};{out_kwh};KWH\nCH101;1-1:5.29.0*255;{iso};9;kVArh",
        factor=0.75,
    ),
    "austrian_consumption": Export(
        "Messzeitpunkt;Verbrauch (kWh);Qualität;",
        "{end:%d.%m.%Y %H:%M};{kwh_comma};L1;",
        ("--interval-label end",),
    ),
    "austrian_feed_in": Export(
        "Datum;Zeit von;Zeit bis;AT0010000000000000001000004392265 - Einspeisung [kWh]",
        "{start:%d.%m.%Y;%H:%M:%S};{end:%H:%M:%S};{kwh_comma}",
        ("--subtract-column 'AT0010000000000000001000004392265 - Einspeisung [kWh]'",),
        -1,
    ),
    "swiss_tariffs": Export(
        "Zeitraum;HT [kWh];NT [kWh]",
        "{start:%d.%m.%Y %H:%M};{kwh};0",
        ("--value-column 'HT [kWh]' --value-column 'NT [kWh]'",),
    ),
    "spanish_periods": Export(
        "CUPS;Fecha;Periodo;Consumo_kWh;Metodo_obtencion",
        "ES0001;{start:%d/%m/%Y};{number};{kwh_comma};R",
    ),
    "spanish_codes": Export(
        "CUPS;Fecha;Periodo;AE_kWh;AS_kWh",
        "ES0001;{start:%d/%m/%Y};{number};{kwh_comma};{out_kwh_comma}",
        ("--value-column AE_kWh", "--subtract-column AS_kWh"),
        0.75,
    ),
    "portuguese": Export(
        "Data,Hora,Consumo registado (kW),Injeção registada (kW),Estado",
        "{start:%Y/%m/%d,%H:%M},{kw},{out_kw},Real",
        ("--value-column 'Consumo registado (kW)'", "--subtract-column 'Injeção registada (kW)'"),
        0.75,
    ),
    "italian": Export(
        "POD;Data;Ora;Tipo;Valore (kWh)",
        "IT001E1;{start:%d/%m/%Y;%H:%M};Prelevata;{kwh_comma}\nIT001E1;{start:%d/%m/%Y;%H:%M};Immessa;{out_kwh_comma}",
        ("--channel-column Tipo", "--subtract-channel Immessa"),
        0.75,
    ),
    "polish": Export(
        "Data;Wartość kWh;Rodzaj",
        "{start:%Y-%m-%d %H:%M};{kwh_comma};pobór\n{start:%Y-%m-%d %H:%M};{out_kwh_comma};oddanie",
        ("--value-column 'Wartość kWh'", "--channel-column Rodzaj", "--subtract-channel oddanie"),
        0.75,
    ),
    "danish": Export(
        "Målepunkt id;Fra dato;Til dato;Mængde;Måleenhed;Kvalitet",
        "571313100000000001;{start:%d-%m-%Y %H:%M:%S};{end:%d-%m-%Y %H:%M:%S};{kwh_comma};KWH;Målt",
        ("--value-column Mængde",),
    ),
    "finnish": Export(
        "Mittauspisteen tunnus;Resoluutio;Yksikkötyyppi;Alkuaika;Määrä;Laatu",
        "643000000000000001;PT15M;kWh;{utc:%Y-%m-%dT%H:%M:%SZ};{kwh_comma};OK",
        ("--value-column Määrä",),
    ),
    "swedish_standard_time": Export(
        "Tider i normaltid\nDatum;Förbrukning (kWh)",
        "{standard:%Y-%m-%d %H:%M};{kwh_comma}",
        ("--clock-zone Etc/GMT-1",),
    ),
    "octopus": Export("Consumption (kWh), Start, End", "{kwh}, {iso}, {iso_end}"),
    "n3rgy": Export("timestamp (UTC),energyConsumption (kWh)", "{utc:%Y-%m-%d %H:%M},{kwh}"),
    "british_import_and_export": Export(
        "MPAN,Settlement Date,Settlement Period,Measurement Quantity,kWh",
        "1200000000001,{start:%d/%m/%Y},{number},AI,{kwh}\n1200000000001,{start:%d/%m/%Y},{number},AE,{out_kwh}",
        ("--channel-column 'Measurement Quantity'", "--subtract-channel AE"),
        0.75,
    ),
    "australian_suffixes": Export(
        "NMI,Suffix,Interval start,Value,UOM,Quality",
        "N1,E1,{iso},{kwh},kWh,A\nN1,B1,{iso},{out_kwh},kWh,A\nN1,Q1,{iso},9,kVArh,A",
        factor=0.75,
    ),
    "new_zealand_flow_codes": Export(
        "ICP,Flow direction,Read start,Read end,kWh",
        "0000001AB,X,{iso},{iso_end},{kwh}\n0000001AB,I,{iso},{iso_end},{out_kwh}",
        ("--subtract-channel I",),
        0.75,
    ),
    "entso_e": Export(
        '"Time (CET/CEST)","Actual Total Load [MW]"',
        '"{start:%d.%m.%Y %H:%M} - {end:%d.%m.%Y %H:%M}","{mw}"',
        ("--clock-zone Europe/Berlin",),
    ),
    "historian_with_quality_codes": Export(
        "TagName,DateTime,Value,Quality",
        "FDR1.KWH,{start:%Y-%m-%d %H:%M:%S},{marked_kwh},{code}",
        ("--missing-mark Quality=0", "--unit kWh"),
        has_missing_row=True,
    ),
    "historian_with_units": Export(
        "Tag,Timestamp,Value,Engineering Units,Status",
        "SUB1.T1.P,{start:%d-%b-%y %H:%M:%S},{mw},MW,Good",
    ),
    "scada_quantities": Export(
        "Timestamp;U [kV];I [A];P [MW];Q [MVAr];cos phi",
        "{start:%d.%m.%Y %H:%M};20.4;31;{mw};0.2;0.97",
    ),
    "scada_unit_row": Export(
        "Time,Active power,Voltage\n,MW,kV", "{start:%Y-%m-%d %H:%M},{mw},11.1"
    ),
    "power_analyzer": Export(
        "CT Ratio,200:5\nDate,Time,Total Active Power (W),Frequency (Hz)",
        "{start:%Y/%m/%d,%H:%M:%S},{w},50.01",
        ("--scale 1",),
    ),
    "toa5_logger": Export(
        '"TOA5","Site","CR1000","1234"\n"TIMESTAMP","RECORD","Load_Avg"\n"TS","RN","kW"\n"","","Avg"',
        '"{start:%Y-%m-%d %H:%M:%S}",{number},{kw}',
        ("--value-column Load_Avg",),
    ),
    "shelly": Export(
        "Date/time UTC,Active energy Wh (A),Returned energy Wh (A)",
        "{utc:%Y-%m-%d %H:%M},{wh},0",
        ("--value-column 'Active energy Wh (A)' --ignore-column 'Returned energy Wh (A)'",),
    ),
    "home_assistant": Export(
        "entity_id,state,last_changed",
        "sensor.house,{kw},{utc:%Y-%m-%dT%H:%M:%S.000Z}",
        ("--value-column state",),
    ),
    "solar_inverter": Export(
        "Time,Production (W),Consumption (W)",
        "{start:%d/%m/%Y %H:%M},{w},0",
        ("--subtract-column 'Production (W)'",),
        -1,
    ),
    "time_series_database": Export("name,time,power_w", "house,{unix}000,{w}"),
    "japanese": Export(
        "日時,売電量(kWh)", "{start:%Y/%m/%d %H:%M},{kwh}", ("--subtract-column '売電量(kWh)'",), -1
    ),
}


@pytest.mark.parametrize("export", EXPORTS.values(), ids=EXPORTS)
def test_an_export_is_right_or_names_working_flags(tmp_path, export):
    text = "\n".join([export.head, *(format_rows(export.rows, i) for i in range(len(LOADS))), ""])
    given, remaining = [f"--time-zone {ZONE.key}"], list(export.flags)
    # Nothing in these files says that their times are ends.
    if "--interval-label end" in remaining:
        given.append(remaining.pop())
    while remaining:
        with pytest.raises(InputError) as error:
            import_csv(tmp_path, text, " ".join(given))
        named = [flag for flag in remaining if shlex.split(flag)[0] in str(error.value)]
        assert named, error.value
        given, remaining = given + named, [flag for flag in remaining if flag not in named]
    rows = import_csv(tmp_path, text, " ".join(given))
    expected = {
        (START + index * INTERVAL).timestamp(): export.factor * load
        for index, load in enumerate(LOADS[: -1 if "--register-totals" in given else None])
        if not (export.has_missing_row and index == MISSING_INDEX)
    }
    assert len(rows) == len(expected)
    assert {seconds: load for _, seconds, load in rows} == pytest.approx(expected)
